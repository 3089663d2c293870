# One queue for the disk, and one for the cores

One function, `SharesFor`, turns backlogs into shares. A limit that was only inferred is on probation.
