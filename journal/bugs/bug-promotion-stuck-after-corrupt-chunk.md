# One corrupt chunk failed a promotion that was already final

- **Found by** an independent model tester.
- **How it showed.** After a repair of lost rows, every `restore --promote` exited with 7, and the repository accepted no backup.
- **Cause.** The containers of earlier generations were copied like those of a restore, which fails on damage, but after the catalog was sealed.
- **Fix.** A promotion copies a corrupt chunk as it is, omits an absent one, and warns.
- **Test.** `RepairedBackupTest.promotionThatCopiesACorruptChunkLosesOnlyItsBytes`.
- **Cost.** None.
