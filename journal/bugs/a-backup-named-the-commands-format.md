# A backup named the format of the command that took it

**How it showed.** A tester of the operator's tools found it. A scheduler's `decant` was one `LOG_FORMAT` behind the nodes. Its backups exited with 0, and the very
build that wrote them refused to restore them: "has format 5, and this build reads 6". A command that was upgraded before the nodes did the same.

**Cause.** The nodes write the objects, but the command put its own constant in the manifest.

**Fix.** Each cut says its node's format, and the manifest has that. A node refuses to complete a backup that names another format than its own, which stops the
commands that are built already, with exit 5. A new command can't read the cut of an earlier node, and fails too. The command takes nothing else in the manifest from its own build.

**Test.** `a_backup_whose_manifest_names_another_format_is_not_completed`.
