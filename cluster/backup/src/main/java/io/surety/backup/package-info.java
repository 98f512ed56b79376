/** Both ends of a backup and of a restore: the command's, and the nodes'. */
package io.surety.backup;
