/** From relations to a plan: decides what runs at the partitions and what at the reader. */
package io.surety.sql.lower;
