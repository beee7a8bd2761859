holdfast_add_test(cli holdfast_cli)
