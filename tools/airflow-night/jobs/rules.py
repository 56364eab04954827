def band(grams: int, limit: int) -> str:
    return "heavy" if grams > limit else "light"
