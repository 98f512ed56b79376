/** Where the time goes, from the nodes' logs of milestones. */
package io.surety.bench.times;
