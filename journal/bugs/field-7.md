# field-7: The manual's line for the first admin locked its caller out

**Found by** a model following the manual. `user add ... | jq -r .password > credentials/user.password` exited 2, and so did every later command. With `user rotate` the line destroyed the only admin's password.

**Cause.** The shell truncates the file before the command starts, and the command logs in with that file.

**Fix.** `user add` and `user rotate` take `--password-file`, and the manual uses it. The password goes to a pending file before the request, and replaces the file only after the OK. After an unknown outcome both files stay, because either password may be the valid one.

- Ignoring an empty `user.password` was rejected: the command would silently run as another identity, and a rotation would still lose the password.
- A temporary file and `mv` in the manual was rejected: without `pipefail` a failure installs `null`, and the default umask lets everyone read the file.

**Test.** `PasswordFileTest` runs the manual's own lines, and then a refused, a successful and an undecided rotation.
