/** What partitions and value ranges are asked, and what their operators share. */
package io.surety.cluster.services;
