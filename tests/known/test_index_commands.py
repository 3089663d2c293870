"""Commands on indexes that do less, or more, than they say."""
