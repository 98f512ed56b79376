/** The readings of one partition, slide by slide: keys, open slides and the sorted blocks that they close into. */
package io.surety.storage.block;
