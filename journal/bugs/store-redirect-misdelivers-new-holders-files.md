# A redirect also moved the files for the name's new holder

**Found by** an independent tester (a model), in the redirect of files. A file that was stored after a renumbering went to the redirect's target, with
those of the former key.

**Cause.** The directory had one addressee for all its files.

**Fix.** When a directory is first held back, `.kestrel-held` lists its files, and a redirect moves only those. The others wait until the listed ones
are gone. Times of birth or change were not used, because a rename keeps the first and a `chmod` sets the second. No release had this bug.

**Tests.** `FileRedirectTest.FileThatIsStoredAfterTheChangeIsForTheNewHolder` and `LaterFileIsSentOnceTheHeldOnesAreGone`; the case
`store-redirect-misdelivers-new-holders-files`.
