-- Refused: input_file_block_length()
SELECT count(*) AS n FROM v WHERE input_file_block_length() > 0
