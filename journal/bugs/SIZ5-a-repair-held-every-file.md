# SIZ5: a repair held every repaired file

**Found by** independent testing of 1270936f.

**How it showed.** `verify --repair-from` took 850 bytes for each.

**Cause.** It kept a request for each, whose name kept its whole page of the listing. Only those of the files in the set of bad ones are ever used.

**Fix.** It keeps those, and up to 1,000 others in case another run notes them meanwhile.

**Test.** `TestARepairRemembersFewOfItsFiles`.
