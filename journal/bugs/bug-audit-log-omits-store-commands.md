# The audit log omits the commands that write to the store (open)

- **Found by** the developers, while they fixed [other omissions](bug-audit-log-omissions.md).
- **Symptom.** `repair` can delete segments, `bucket` can retire a bucket, and `restore --store` creates a cluster. No node logs any of them under `AuditLog`.
- **Cause.** These commands must work while no node serves, so they use only the store's credentials. No node receives a call, or can authenticate the caller.
- **Not built.** A node could log the first record of a history that it finds, but not who wrote it, and every later owner would log it again. A line that the command prints is under its caller's control.
- **Workaround.** The store's access log has the credentials, and the command in the `User-Agent` header.
- **Test.** `RepairEndToEndTest.auditLogHasARepair`, an expected failure.
