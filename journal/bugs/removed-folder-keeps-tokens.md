# Tokens outlasted their folder

**Found by** a model tester (`removed_https_folder_keeps_tokens`), with `rm -r https` on a running node.

**Cause.** A missing `https` passed for a disk that was away.

**Fix.** It does so only if the node's `lock` has gone too. Otherwise all tokens are replaced.

**Test.** `TestTokensGoWithTheirFolderButNotWithTheNodes`. **Cost.** To move that folder away for two seconds voids the printed sheets.
