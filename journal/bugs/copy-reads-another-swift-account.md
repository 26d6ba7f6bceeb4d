# `copy` read another Swift account

**Found by** a tester (a model). `OS_STORAGE_URL` named one account, and the user's default account had a container of the same name.
A run with `--delete` and without `OS_AUTH_TOKEN` read the latter, deleted all 20 migrated tiles, and exited with 0.

**Cause.** The Swift library replaces its storage URL at each authentication, also when a token expires during a run. In Swift's own client the variable takes precedence.
Reading the library showed a second case: it ignores `OS_PROJECT_ID`, so without a project name it requested a token without a scope.

**Fix.** The command determines the storage URL once, and passes it to every request. It reads `OS_PROJECT_ID` itself. There is no cost.

**Test.** `TestSwiftRequestsUseTheConfiguredAccount`.
