holdfast_add_test(network)
