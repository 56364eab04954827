-- Refused: does not keep the file
SELECT DISTINCT input_file_name() <> '' AS named FROM v
