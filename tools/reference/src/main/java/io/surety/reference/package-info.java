/** Answers to check the runtime against: a plain model, and a checker for full scale that is tested against it. */
package io.surety.reference;
