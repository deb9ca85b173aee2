# A put whose key started with `-h` exited with 0 and wrote nothing

An independent model tester ran `put t -hX3k9 f:q=v`, as a script would for one in 4,096 base64url ids. It printed the help.

**Cause.** picocli read the key as clustered short options, and `-h` suppresses usage errors.

**Fix.** Short options are not clustered, so this is wrong usage with status 2, like any other key that starts with a hyphen and lacks `--`. A key that is exactly `-h` or `--help` still needs `--`.

**Test.** `UsageTest.keyThatStartsLikeTheHelpOptionIsWrongUsage` failed without the fix.
