-- The file's values are not padded. Spark pads them as it reads, and pads what they are compared with.
SELECT id, code, length(code) AS width, note FROM padded WHERE code = 'c1' OR note = 'n2'
