# KB2081: a network thread could block in the window of large writes

An independent, model-run check found it by reading, before any release. A write on a network thread asked for room twice. If the window filled between the two, the thread blocked, and the
entries that would have freed it could be waiting on that same thread. It now asks once, and a refusal unwinds it. The gap is a few instructions wide, so no test shows it.
