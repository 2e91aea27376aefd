# Deleting

## The problem

Nothing could be deleted. Revoking was the only way to free a disk, and a revocation follows bytes: revoking two old builds also revoked later ones that shared a file with them.

## The rule

It was written before the code.

1. **A deletion changes the state of a name, and never of bytes.** The entry stays for good, with its name, digest and holds. It leaves listings, and fetching it gives exit 5. Stops mark it as they mark any file, and an installed copy is judged as if nothing had been deleted.
2. **Bytes are destroyed only by a second write of the leader's**, once the deletion is older than `keep-deleted` (a week), and only if no other entry needs them. Until that write they are replicated, repaired and backed up like any others, and `keel delete --undo` brings the file back. No node erases by its own clock.
3. **A deleted name takes only its own bytes**, before or after that write, and a version whose files are all deleted takes no new file. The project stays its owner's. An upstream's file stays listed, and is admitted again only with the same digest.
4. **The leader decides what is spared as it saves**, and not when the command looked: a manifest that an index still has, a version that has gained a file, and for `prune` what a tag points to or upstream has removed. A layer goes with the last image that has it.
5. **In a merge, data wins.** A deletion stands unless the other history has published, admitted or restored that file without knowing of it.
6. It needs the scope `delete`, within the token's prefixes, and beyond the second person's limit another token. It is in the log, and needs format 6.
