"""Checks a chain against its promises. Written from the documents; shares no product code."""
