holdfast_add_test(io holdfast_io)
