holdfast_add_test(tls holdfast_cli)
