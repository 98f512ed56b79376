# A table's file of refused rows deleted keys (B6)

**Found by** an independent test of tables with files as people save them.

**How it showed.** Two rows had `Süd` in Windows' encoding. Loading the `--refused` file, after correcting a third row, deleted both homes and exited with 0.

**Cause.** A value that could not be written in its column was left empty. That was safe until an empty field meant null. JSON's `true`, arrays, misspelt names and repeated names went the same way, and their text was nowhere in the file.

**Fix.** `KeptText` puts all such text in `refused_text`, and the reader takes no empty value for null beside text in that column. That also guards files that 0.3.0 wrote for lost bytes, though not those for JSON, which have no mark. A row with no time is written with `now`, since an empty time could not be loaded again.

**Not chosen.** A placeholder in the column: any text is a valid `VARCHAR`. Emptying the whole row: the user would have to type it all again.

**Cost.** A corrected row that also has a true null needs its `refused_text` emptied. The refusal says so.

**Test.** `RefusedFileTest`.
