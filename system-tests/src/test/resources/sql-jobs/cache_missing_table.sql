-- Both fail
CACHE TABLE nothing;
SELECT 1
