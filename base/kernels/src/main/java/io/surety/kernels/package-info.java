/**
 * The loops that run for every reading. To add one, write it in {@code Kernels}, override it in {@code VectorKernels}, and
 * give it a drill in {@code Drills}, which warms it up in a node and compares the twins in the tests.
 */
package io.surety.kernels;
