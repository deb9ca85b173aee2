# One coordinator on another cluster's directory stops the healthy ones for good

**Found by** an independent model tester, who started one member on the directory of an earlier installation. No quorum formed again, even with the right directory.

**Cause.** Disk epochs named no cluster. The healthy members stored the foreign, higher ones, and so counted their own disks as old.

**Fix.** The file `generations` and every exchange carry an identity, which both sides check before they store anything. The first member of a new ensemble draws its id.
An empty disk takes it with its first disk epochs. A directory of 0.1.0 or 0.2.0 reads the cluster id from its own ZooKeeper data before its first exchange.

**Rejected.** The cluster id alone does not suffice: an installation in which only coordinators ran has none.

**Cost.** The first start after the upgrade loads the data twice.

**Remains.** The other members count the rejected one as absent, so they wait for it if they restart before they have pinned their quorum. Disks that 0.2.0 has already marked as old stay so.

**An empty disk that first heard from a foreign member** took its identity, and had to be emptied again. It now discards what its peers have reported if it has never been admitted, and a majority rejects it.
It has not voted, so that equals the manual remedy. The cluster id of any data on that disk still applies. `ForeignDirectoryTest#admitsEmptyDiskThatFirstHeardFromForeignMember` covers it.

**Test.** `ForeignDirectoryTest`, for new directories and for those without the new fields.
