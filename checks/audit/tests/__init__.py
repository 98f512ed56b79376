"""Shows on doctored records that each check can fail."""
