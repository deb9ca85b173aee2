# The tarball lacked the upgrade steps

**Found by** an independent model tester. The manual in the tarball links to `CHANGELOG.md` for them.

**Cause.** `scripts/build-tarball` did not list that file.

**Fix.** It does.

**Test.** `scripts/test-tarball` requires every Markdown file that the top-level pages and `docs/` link to.
