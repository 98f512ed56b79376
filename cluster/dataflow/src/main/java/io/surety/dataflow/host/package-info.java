/** The life cycle that every operator shares. Start at OperatorHost. */
package io.surety.dataflow.host;
