SELECT sort_key, payload FROM records ORDER BY sort_key
