SELECT input_file_name() AS name FROM range(3)
