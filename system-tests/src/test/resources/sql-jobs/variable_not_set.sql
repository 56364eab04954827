-- Refused: which the job has not SET
SELECT 'day ${day}' AS x
