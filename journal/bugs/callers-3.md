# callers-3: The hash of an empty password made any malformed Authorization header a login

**Found by** a model testing authentication. A script with an unset variable added an admin with the hash of the empty string. A request with `Authorization: Basic ...` then ran as that admin. Release 0.7.0 has it too.

**Cause.** `RequestGuard` turns every scheme but `Bearer` into the empty token, and `CommandValidator` checked only the form of the hash.

**Fix.** `Authenticator` accepts no blank password on any protocol, which also covers the users that exist. The coordinator refuses the hashes of `""` and `"\n"`.
The HTTP API also refuses the hash of a token or password file of the node, because that secret would have stayed valid after `credentials retire`. Users who already have such a password keep it: ignoring it could lock out the only admin.

**Tests.** `AuthenticatorTest.blankPasswordLogsNobodyIn`, two cases of `RequestValidatorTest`, and `UserRolesTest.hashOfACredentialFileIsRefusedAsAPassword`.

**Cost.** A user with a blank password needs `user rotate`.
