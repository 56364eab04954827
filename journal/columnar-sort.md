# The sort keeps rows in columns
