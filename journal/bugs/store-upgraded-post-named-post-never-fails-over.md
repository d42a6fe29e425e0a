# After an upgrade, a certified post named `post` still hid the role

**Found by** an independent tester (a model), in the fix for that name. Messages expired beside a second post, although the upgrade had left no
backlog.

**Cause.** The peer kept the name while its outbox had any epoch, also a finished one.

**Fix.** The role always has the name. It takes over an outbox that was stored under that name, as by a redirect. A post that is renamed `post` keeps
the messages for its earlier name.

**Tests.** `BulkRoleTest.OutboxOfAPeerNamedPostJoinsTheRoleOnceThatIsCertified` and `PostThatIsRenamedPostKeepsOnlyItsEarlierMessages`; the case
`store-upgraded-post-named-post-never-fails-over`.
