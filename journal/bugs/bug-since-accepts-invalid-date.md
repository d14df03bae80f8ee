# `--since` accepted 31 February

- **Found by** an independent model tester.
- **Cause.** A formatter that is built from the ISO formatters has the default resolver style, not their strict one, and so moved the date to the month's last day.
- **Fix.** The two ISO forms are parsed separately.
- **Test.** Two cases of the invalid input in `CommandEndToEndTest`.
