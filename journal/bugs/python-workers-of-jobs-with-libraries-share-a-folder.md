# The Python workers of jobs with library jars worked in one shared folder

**Found by** `UnsharedSinksTest`, once programs' own executors and the keeping of a sink's files were in one build. No release had it.

**How it showed.** A Python sink in a job with Iceberg's jar left files in a relative folder, and they were not copied to the program's folder.

**Cause.** An executor for library jars unpacks them in its working folder, and wrote our Python modules there too. `python -m` looks in the working folder first, and a worker works in the folder of its module. So every job's workers worked there, and not among their job's files.

**Fix.** That folder gets no Python modules.
