# The dashboard showed a revoked token's rows to the next token

**Found** by a tester of 0.4.0. After a token was revoked, its query's rows and SQL were still on the page when a token for one key signed in.

**Cause.** The form only hid the page. Signing out loaded it anew, but losing a token did not.

**Fix.** Both now load the page anew, with its forms and address cleared. Clearing each panel would have left the next new panel to forget it.

**Test.** The last step of `signin.test.js`.
