/** Keeps each task's contract: when a result may go, at what quality, and with what label. */
package io.surety.cluster.contract;
