# A file of lifecycle rules with a byte order mark was refused

Script: `compatibility/lifecycle-file-with-bom-is-refused`. An independent test of `fbce5825` found it.

`bucket lifecycle --set` passed the mark to `encoding/json`. It now reads through `unicode.BOMOverride`, like the other files.

Test: `TestRulesAreReadAsEditorsSaveThem`.
