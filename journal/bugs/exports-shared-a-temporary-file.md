# Exports shared a temporary file, and opened private ones

**Found by** a tester. Of two exports in two containers, one once exited with 0 and held the other's rows. An export also replaced a file of mode 600 with one of 644.

**Cause.** The temporary file was named by the process id, which is 1 in every container. It was moved over the old file as it was.

**Fix.** `ExportFile` writes in a private folder with a random name. It follows a link, and gives the new file the old one's mode, and its owner and group where it may.

**Test.** `ExportFileTest`.
