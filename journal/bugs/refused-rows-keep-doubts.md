# A file of refused rows settled a doubtful number

**Found by** an independent test of the clients.

**How it showed.** `1.500` beside `700,5` was refused as ambiguous. Loading the refused file saved it as 1.5.

**Cause.** The doubt came from the other rows and the separator, and the refused file has neither.

**Fix.** The number is also written in `refused_text`, and is refused while it stands in both places and no option names the mark. Under a stated mark, numbers are written without marks between thousands.

**Not chosen.** Going by `refused_detail`: it names only a row's first fault. Rewriting commas as points: a second load with `--decimal-comma` would read `1.234` as a thousand.

**Cost.** None.

**Test.** `RefusedFileTest.aNumberInDoubtStaysInDoubt`.
