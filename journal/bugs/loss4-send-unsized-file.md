# A file that reports the size 0 arrived empty

**Found by** an independent tester (a model).

`kestrel send /proc/version` trusted `st_size`, and exited with 0. Such a file is now read into memory first, and a file
that is longer than its size fails. Test: `SenderTest.SendsAGeneratedFileOnlyFromASnapshot`.
