# Minor faults of commands and settings

- **Found by** an independent model tester, on real processes.
- **Symptom.** `defaults set --delete-empty` removed the prefix's age limit. A dry run ignored holds, a repeated `export` failed, `format` accepted a backup repository, two grants in one YAML value became one, and a blank line or an empty variable gave a misleading error.
- **Cause.** `defaults set` replaced all settings, unlike `segment retention`. The others lacked a check.
- **Fix.** `defaults set` keeps what it is not given, and has `--keep-all` and `--no-delete-empty`. A dry run reads the holds. `export` accepts an existing file with the same bytes. The others are refused or accepted with their cause.
- **Test.** `SelectionEndToEndTest`, `BulkCommandEndToEndTest` and `NodeConfigurationTest`. The message for an empty variable has none.
- **Cost.** A repeated `export` reads its segments again. A grant's prefix cannot have the name of a role as a later word.
