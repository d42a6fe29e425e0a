# The choice of the post

## Problem

[Uploads to the role](role-uploads.md) went to one post until it stalled, and independent testers (models) found four kinds of false progress: an expiry, the deferral
of a new file, a small file beside a large one, and a store that had failed with nothing left to deliver. In the worst, 54 of 77 messages expired beside an empty post.

## Messages

Progress is what the post has committed, and it reports a part of a long message every 5 s. The time of a stall adds up until there is progress. With a plain timer, a
backlog that expired reset it.

Messages and files keep separate carriers. With a full file inbox at one post and a failed store at the other, both kinds arrived, and one carrier could serve only one.

## Files

| Option | Result |
| --- | --- |
| Each reply says whether it stored bytes | Built first. A full post was left after 30 s, but a large file still waited after 70 s while small ones fitted. It also changed the wire format. |
| The receiver reports that it has deferred a file | Not built. It never learns that the sender has given the file up. |
| **The sender times each deferred file** | Chosen. It covers both cases, so the first option was removed. The case of the full post takes 33 s. |

Each change of the post repeats the unread files. A file that fits nowhere would cause one every 30 s, so that time doubles up to 5 minutes while files stay deferred.

## A post's skip of what another has committed

| Option | Result |
| --- | --- |
| The sender ignores the skip | It cannot work, because that post has passed the sequence number. |
| The message moves to the end of its stream | Built first. A reader got 6 to 10 and then 1 to 5, in 9 of 9 runs. It also undid a purge. |
| All later messages move too | Not built. It rewrites the whole backlog, and makes each message a retry. |
| **The post undoes its last skips** | Chosen. It costs one round trip, and keeps the order. |

The second option remains for [a post that has committed a later message](bugs/store-passed-message-arrives-late.md).

A post also records as skipped what was consumed at another. The first version told those apart by the sender's proof of a rollback, but an image that returns with a
reboot leaves no proof, so it would have sent them again out of order. The post now reports the highest consumed watermark that it has ever been told.

## A sender that returns with an old disk

| Option | Result |
| --- | --- |
| The post compares posting numbers | Not built. They start again at the image, so new messages would be dropped. |
| The sender announces its finished epochs | Not built. A post orders epochs by their first announcement, so an old one that came late would show a false gap. |
| **The sender names them in a frame of their own** | Chosen. The post keeps them with the acknowledged ids, so the store's format stays. |
