# An orphan whose way round lay four hops down founded a cluster

**Found by** running `TestOrphanNeedNotWaitForThePeriod` on other draws. One place of the root in nine showed it.

**Cause.** An orphan's branch asks for a heartbeat, for three hops. A phone ignores that question from its own parent. The fourth phone then moved to its spare link, and did not take up the question that it had already heard. No heartbeat came, and after 1.6 s the orphan founded a cluster, which merged again in 0.2 s.

**Fix.** A phone that leaves a parent counts that one's last question.

**Test.** `TestOrphanNeedNotWaitForThePeriod` now has 100 draws, of which 12 failed without the fix.
